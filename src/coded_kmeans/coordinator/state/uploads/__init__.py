"""The state of uploads: stagings, segments, manifests and storage checks."""
