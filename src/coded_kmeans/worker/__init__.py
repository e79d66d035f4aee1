"""The worker process: share storage and protocol execution."""
