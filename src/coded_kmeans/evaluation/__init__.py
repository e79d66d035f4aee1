"""Benchmark reports, comparison with the reference, and verification of synthetic jobs."""
