"""The cluster drivers that the integration tests and the benchmarks share."""
