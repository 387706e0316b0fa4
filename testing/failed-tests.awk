# Reads Surefire's XML reports, and prints each failed test with the start of its message.
# The list is short enough to survive where only the end of a log is kept.
BEGIN {
  MOST_TESTS = 25
  MOST_CHARACTERS = 200
}

function attribute(name,    text) {
  if (!match($0, " " name "=\"[^\"]*")) return ""
  text = substr($0, RSTART + length(name) + 3, RLENGTH - length(name) - 3)
  text = substr(text, 1, 20 * MOST_CHARACTERS)
  gsub(/(&#(9|10|13);| )+/, " ", text)
  sub(/^ /, "", text)
  gsub(/&quot;/, "\"", text)
  gsub(/&apos;/, "'", text)
  gsub(/&lt;/, "<", text)
  gsub(/&gt;/, ">", text)
  gsub(/&amp;/, "\\&", text)
  return substr(text, 1, MOST_CHARACTERS)
}

/^ *<testcase / { test = attribute("classname") " " attribute("name") }

/^    <(failure|error)[ >]/ && ++failed <= MOST_TESTS {
  if (failed == 1) print "\nFailed tests:"
  message = attribute("message")
  print "  " test "\n    " (message == "" ? attribute("type") : message)
}

END { if (failed > MOST_TESTS) print "  and " (failed - MOST_TESTS) " more" }
