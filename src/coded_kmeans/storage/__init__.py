"""Durable files, and checksummed, immutable objects."""
