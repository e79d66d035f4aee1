"""The holder's and administrator's client."""
