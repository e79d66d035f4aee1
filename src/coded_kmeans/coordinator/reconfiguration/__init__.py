"""A coordinator's part in a change of the configuration."""
