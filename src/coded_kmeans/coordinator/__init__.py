"""The coordinator process: client API, scheduling, agreements and commits."""
