"""`python -m coded_kmeans` is equivalent to `coded-kmeans`."""

from coded_kmeans.cli.main import main

main()
