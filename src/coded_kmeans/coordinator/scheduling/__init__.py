"""Attempts, repairs and their retries."""
