"""The CSV reader. `source` is its entry point, and `context` has its options."""
