# The bug round after 0.4.0
