"""Gives a small batch as many slices as a large one, in every process of `python -m tests.sites --slice-factor`."""

import os

from coded_kmeans.mpc.masks import slicing

slicing.UNITS_PER_FRAME_PRICE //= int(os.environ["SITES_SLICE_FACTOR"]) ** 2
