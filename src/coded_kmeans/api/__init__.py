"""Configuration files and typed messages shared by the roles."""
