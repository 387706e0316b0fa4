package io.tenure.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.backup.storage.FolderStorage;
import io.tenure.node.CheckValuesCommand;
import io.tenure.runtime.Jars;
import io.tenure.runtime.values.DeclaredTypes;
import io.tenure.runtime.values.ValueCodec;
import io.tenure.wire.ExportPage;
import io.tenure.wire.Formats;
import io.tenure.wire.Lease;
import io.tenure.wire.ObjectPiece;
import io.tenure.wire.OutboxItem;
import io.tenure.wire.StateKeys;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** The command that compares a backup with a jar. */
class CheckValuesTest {
  private static final Lease LEASE = Lease.newBuilder().setEpoch(1).setHasEagerRows(true).build();

  private static final String BANK =
      """
      public static class Account {
        final String id;
        DECLARATION final int limit;
        public Account(String id, int limit) { this.id = id; this.limit = limit; }
      }
      public record Notice(Account account) implements Effect {
        public Object run(Context context) { return null; }
      }
      public static class Bank extends DurableObject {
        private final Cell<Account> own = cell("of-" + name(), Account.class);
        private final DurableMap<Account> accounts = map("accounts", Account.class);
        public void open(Account account) {}
      }
      """;

  record Earlier(String id) {}

  record Present(String id, int limit) {}

  record Later(String id, int limit, String note) {}

  @TempDir private Path folder;

  private final StringWriter output = new StringWriter();

  @Test
  void valuesLackAMember_eachIsListed_untilItsDefaultIsDeclared() throws Exception {
    ObjectPiece bank =
        BackedUpObjectTest.piece(
            "bank/x",
            LEASE,
            Map.of(
                text("\1of-x"), stored(new Earlier("x")),
                text("@\10accountsann"), stored(new Earlier("ann")),
                text("@\10accountsbob"), stored(new Present("bob", 5)),
                outboxKey(1), item().setReceiver("bank/y").setMethod("open").build().toByteString(),
                outboxKey(2), item().setEffectClass("App$Notice").build().toByteString()));

    assertThat(check("", bank)).isEqualTo(1);
    assertThat(output.toString().lines().filter(line -> line.startsWith("bank/x: ")))
        .hasSize(4)
        .allMatch(line -> line.contains("Account.limit") && line.contains("@WhenAbsent"));
    assertThat(output.toString())
        .contains("the cell 'of-x'", "at 'ann', the map", "'open' to bank/y", "App$Notice")
        .doesNotContain("bob");

    assertThat(check("@WhenAbsent(\"100\")", bank)).isZero();
  }

  @Test
  void codeLacksAMemberOrATypeOrHasAnotherKindOfField_thatIsListed() throws Exception {
    ByteString later = stored(new Later("x", 1, "note"));

    int status =
        check(
            "",
            BackedUpObjectTest.piece(
                "bank/x", LEASE, Map.of(text("\1of-x"), later, text("\1accounts"), later)),
            BackedUpObjectTest.piece("shop/x", LEASE, Map.of(text("\1cart"), later)));

    assertThat(status).isEqualTo(1);
    assertThat(output.toString())
        .contains(
            "to replace this value: Account.note",
            "the map 'accounts' is stored as a cell",
            "shop: the code has no such type");
  }

  @Test
  void thereIsNoBackup_itSaysSo() throws Exception {
    assertThat(run(folder, "")).isEqualTo(1);
    assertThat(output.toString()).contains("there is no backup here");
  }

  private int check(String declaration, ObjectPiece... pieces) throws Exception {
    Path backup = Files.createTempDirectory(folder, "backup");
    var storage = new FolderStorage(backup);
    var page = ExportPage.newBuilder().addAllPieces(List.of(pieces)).build();
    byte[] file = Chunks.compress(page.toByteArray());
    storage.write(Manifest.fileOf("id", 1, 0), file);
    var shard =
        new Manifest.Source(1, true, "a", 1, 0, pieces.length, List.of(Chunks.describe(0, file)));
    var manifest =
        new Manifest(
            Formats.NEWEST,
            "id",
            Instant.EPOCH.toString(),
            "",
            0,
            "",
            /* inheritsLostIds= */ false,
            List.of(),
            Map.of(),
            List.of(shard));
    storage.write(Manifest.FILE, manifest.encode());
    return run(backup, declaration);
  }

  private int run(Path backup, String declaration) throws Exception {
    Path jar = Jars.compile(folder, "App", BANK.replace("DECLARATION", declaration), "-parameters");
    var writer = new PrintWriter(output, /* autoFlush= */ true);
    return new CommandLine(new CheckValuesCommand())
        .setOut(writer)
        .setErr(writer)
        .execute(backup.toString(), "--app", jar.toString());
  }

  private static OutboxItem.Builder item() {
    return OutboxItem.newBuilder().setJson(text("{\"account\":{\"id\":\"cy\"}}"));
  }

  private static ByteString outboxKey(int number) {
    return ByteString.copyFrom(new byte[] {StateKeys.OUTBOX_ITEM, (byte) number});
  }

  private static ByteString stored(Object value) {
    Class<?> type = value.getClass();
    return new ValueCodec(new DeclaredTypes(type.getClassLoader()), type).encode(value, 1);
  }

  private static ByteString text(String text) {
    return ByteString.copyFromUtf8(text);
  }
}
