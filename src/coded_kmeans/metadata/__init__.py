"""The transactional metadata store."""
