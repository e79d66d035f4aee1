"""Array arithmetic in F_p and GF(2**8)."""
