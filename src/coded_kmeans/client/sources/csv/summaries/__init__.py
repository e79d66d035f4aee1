"""Heuristics that refuse summary lines. The reader uses only `check.create_summary_check`."""
