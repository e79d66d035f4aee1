"""Readers of a holder's rows."""
