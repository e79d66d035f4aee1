"""Exact k-means over pooled records on Lagrange-coded shares."""
