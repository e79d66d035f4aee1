"""A holder's report on the quality of a result, from its own labels, its own rows and the released centers."""
