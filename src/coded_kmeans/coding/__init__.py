"""Group parameters, Lagrange codes and the RMFE."""
