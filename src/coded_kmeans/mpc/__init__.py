"""Multi-party primitives as async functions over a channel."""
