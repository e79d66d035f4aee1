"""Boolean circuits as data, layered by AND depth."""
