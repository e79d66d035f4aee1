"""Durable, checksummed, immutable objects."""
