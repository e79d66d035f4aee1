"""Answers to clients' requests."""
