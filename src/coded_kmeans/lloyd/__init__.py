"""Lloyd's algorithm: quantization, the coded passes and the centralized reference."""
