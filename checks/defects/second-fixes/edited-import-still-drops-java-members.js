// Happens: the `owner` of two Java values is edited in an export, and both are imported without a word. One has a @JsonIgnore member that Jackson cannot read, and loses its other @JsonIgnore member too. The other loses a member with @JsonProperty(access = READ_ONLY).
// Should: "A member with @JsonIgnore keeps its value", and a value that does not fit fails when it is read (docs/changes.md). (With --control the values are not edited.)
const fs = require('fs');
const { check, defect, control, tmp, Cluster, THREE_NODES, SMALL, jar, run, write, read, must, ARCHIVE } = require('./lib');

const TYPES = `import io.tenure.api.*; import com.fasterxml.jackson.annotation.*; import java.util.*;
  public final class Login extends DurableObject {
    public record Secret(String owner, @JsonIgnore String hash, @JsonIgnore BitSet rights) {}
    public static class Account { String owner = "ann"; @JsonProperty(access = JsonProperty.Access.READ_ONLY) long balance; }
    private final DurableMap<Secret> secrets = map("secrets", Secret.class);
    private final DurableMap<Account> accounts = map("accounts", Account.class);
    public void fill() {
      secrets.put("1", new Secret("ann", "h4sh", BitSet.valueOf(new long[] {5})));
      var account = new Account();
      account.balance = 70;
      accounts.put("1", account);
    }
    @ReadOnly public String hash() { return secrets.get("1").toString().replace("anne", "ann"); }
    @ReadOnly public long balance() { return accounts.get("1").balance; }
  }`;

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { ...SMALL, flags: [...SMALL.flags, '--partitions=1', `--archive=${ARCHIVE}`], apps: [await jar(TYPES)] });
  const tenure = (...args) => run(`${SMALL.tree}/tenure`, args), wrong = [];
  await must(write(a, 'login/original/fill'));
  await tenure('export', ARCHIVE, `${tmp}/out`, '--type=login');
  let line = fs.readFileSync(`${tmp}/out/objects.jsonl`, 'utf8').replace('/original', '/copy');
  if (!control) line = line.replaceAll('"ann"', '"anne"').replace(/,"stored":"[^"]*"/g, '');
  fs.writeFileSync(`${tmp}/in.jsonl`, line);
  const imported = await tenure('import', `${tmp}/in.jsonl`, `--url=http://127.0.0.1:${a.http}`);
  if (imported.status) return `the line is refused: ${imported.output}`;
  for (const method of ['hash', 'balance']) {
    const was = await read(a, `login/original/${method}`), is = await read(a, `login/copy/${method}`);
    if (is.status === 200 && is.text !== was.text) wrong.push(`${was.text} has become ${is.text}`);
  }
  if (wrong.length) defect(wrong.join('; '));
  return 'nothing was dropped silently';
});
