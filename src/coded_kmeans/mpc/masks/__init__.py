"""Stored masks: the conversion to binary with its adders moved before the cutoff (journal/stored-masks.md).

A mask is a random `r = B z`, shared in F_p and, for its top bits, in GF(2**8). To convert `s`, the group opens
`m = s * 2**(61 - w) + offset + r`, owners deal the top bits of `m`, and one subtraction gives the bits of `s`.

A mask that served two attempts would reveal the difference of their values (leak). worker/shares.py enforces that.
"""
