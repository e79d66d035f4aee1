"""The stored records, the connected workers and what follows from them."""
