// Happens: a public handler counts wrong PINs by an independent call, and locks after three. Under one key, 42 wrong PINs count as one, and the right one gets the document.
// Should: an independent call suits "a record that must outlive a rejection, such as a failed login". (With --control each try has its own key.)
const { check, defect, control, startWithTokens } = require('./lib');
check(async () => {
  const { owner, visit } = await startWithTokens();
  let answer;
  for (let pin = 0; pin <= 42; pin++) answer = await visit('open', control ? `try-${pin}` : 'try', { Pin: `${pin}` });
  const text = `the 43rd try got ${answer.status} "${answer.text}", and ${(await owner('x-card/lines')).length} wrong ones are counted`;
  return answer.status === 200 ? defect(text) : text;
});
