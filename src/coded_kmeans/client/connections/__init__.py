"""Connections to coordinators and workers."""
