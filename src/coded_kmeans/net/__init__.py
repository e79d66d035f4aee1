"""Framed connections over mutual TLS."""
