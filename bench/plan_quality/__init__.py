"""Compares the rows that Twinleaf and MySQL read for generated queries on skewed data."""
