"""Uploads and downloads of shares."""
