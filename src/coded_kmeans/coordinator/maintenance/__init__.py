"""The background work on stored data: acknowledging validated uploads, expiry, and detecting losses."""
