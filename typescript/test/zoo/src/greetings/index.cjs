// Loads its languages as moment does, in a way that no bundler follows, and remembers a failure.
const known = new Map();

exports.greetingIn = (language) => {
  const load = require;
  try {
    known.set(language, known.get(language) ?? load(`./${language}`));
  } catch {
    known.set(language, "hello");
  }
  return known.get(language);
};
