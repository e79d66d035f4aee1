"""Execution of a program by the workers of one attempt."""
