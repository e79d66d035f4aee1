"""Batch sizing and prediction."""
