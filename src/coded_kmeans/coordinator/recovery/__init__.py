"""Copies of the records, and recovery from a loss of metadata."""
