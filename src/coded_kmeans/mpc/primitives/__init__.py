"""Operations on sharings that need messages or randomness."""
