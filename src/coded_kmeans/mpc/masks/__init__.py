"""Masks: random values that are shared in both fields, and let a slice convert between them through its leader.

A batch without stored masks converts its values as in `direct`. `values` and `labels` have the two directions,
`coordinates` their dealing, `slicing` and `format` the sizes, and `storage`, `encoding` and `packing` the objects.
The `leader_` modules find a minimum without converting the values, with the steps in `comparisons`.
"""
