"""Cluster directories, certificates and the local launcher."""
