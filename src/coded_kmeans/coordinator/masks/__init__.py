"""Stored masks, from the coordinator's side. They have no metadata: the workers' inventories are all there is.

The workers enforce single use (worker/shares.py). Nothing in this package affects privacy or a result.
"""
