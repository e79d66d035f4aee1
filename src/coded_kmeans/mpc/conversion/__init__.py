"""Conversions between F_p sharings of integers and GF(2**8) sharings of their bits."""
