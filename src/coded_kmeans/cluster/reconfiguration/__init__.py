"""`cluster reconfigure`: the requested change, its files and its steps (journal/reconfiguration.md)."""
