# The round that halves the cost of a request
