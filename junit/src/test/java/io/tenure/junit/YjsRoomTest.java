package io.tenure.junit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.api.Caller;
import io.tenure.api.ClientCall;
import io.tenure.api.DurableLog;
import io.tenure.api.DurableMap;
import io.tenure.api.Effect;
import io.tenure.api.KeepsInstance;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import io.tenure.api.YjsRoom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class YjsRoomTest {
  @RegisterExtension final TenureExtension tenure = new TenureExtension();

  public static class Page extends YjsRoom {
    record Shout() implements Effect {
      @Override
      public Object run(Context context) throws InterruptedException {
        context.emit("hello");
        return null;
      }
    }

    /** The document has a field of this name too. */
    private final DurableMap<String> updates = map("updates", String.class);

    private final DurableLog<String> editors = log("editors", String.class);

    /** Being public does not make a hook a method. */
    @Override
    public void onEdit() {
      if (textOf(latestEdit()).contains("rude")) {
        throw new Rejected("mind your language");
      }
      editors.append(caller().map(Caller::subject).orElse("nobody"));
      updates.put("0000000000000000", "the room's own");
    }

    @ReadOnly
    public List<String> editors() {
      return editors.last(10);
    }

    @ReadOnly
    public String bytes() {
      return textOf(document());
    }

    public void paste(byte[] update) {
      try {
        applyUpdate(update);
      } catch (Rejected _) {
        editors.append("a refusal was caught");
      }
    }

    @ReadOnly
    public void pasteInARead(byte[] update) {
      applyUpdate(update);
    }

    public void erase() {
      deleteObject();
    }

    public void shout(boolean byEffect) {
      var _ = byEffect ? startEffect(new Shout()) : (Object) emit("hello");
    }
  }

  public static class Guarded extends YjsRoom {
    @Override
    protected void onClientCall(ClientCall call) {
      if (!call.isReadOnly() && caller().orElseThrow().subject().equals("viewer")) {
        throw new Rejected("a viewer may not use " + call.method());
      }
    }
  }

  @Test
  void theRoomHasOnlyOnClientCall_thatJudgesEachEditAsAWrite() {
    var room = tenure.callAs("viewer", Map.of()).object(Guarded.class, "x");
    String viewer = room.connect();
    tenure.callAs("editor", Map.of());

    assertThatThrownBy(() -> room.sendYjsUpdate(viewer, typing(1, "refused")))
        .hasMessage("a viewer may not use onEdit");
    room.sendYjsUpdate(room.connect(), typing(2, "saved"));

    assertThat(textOf(room.yjsDocument())).contains("saved").doesNotContain("refused");
  }

  @KeepsInstance
  public static class Essay extends YjsRoom {
    private int unsavedEdits;

    @Override
    protected void onEdit() {
      if (caller().orElseThrow().subject().equals("viewer")) {
        throw new Rejected("a viewer may only read");
      }
      unsavedEdits++;
    }

    public int unsavedEdits() {
      return unsavedEdits;
    }
  }

  @Test
  void aViewersDeletionChangesNothing_theKeptInstanceGoesOn() {
    // Client 2 puts a format mark at the text's end, where it formats nothing.
    byte[] spareMark = "\1\1\2\0\206\1\4\4bold\4true\0".getBytes(ISO_8859_1);
    byte[] deletionOfMark = "\0\1\2\1\0\1".getBytes(ISO_8859_1);
    byte[] deletionOfLetters = "\0\1\1\1\0\2".getBytes(ISO_8859_1);
    var room = tenure.callAs("viewer", Map.of()).object(Essay.class, "x");
    String viewer = room.connect();
    tenure.callAs("editor", Map.of());
    String editor = room.connect();
    room.sendYjsUpdate(editor, typing(1, "hello"));
    room.sendYjsUpdate(editor, spareMark);

    room.sendYjsUpdate(viewer, deletionOfMark);
    room.sendYjsUpdate(viewer, deletionOfMark);

    assertThat(room.isOpen(viewer)).isTrue();
    assertThat(room.call(Essay::unsavedEdits)).isEqualTo(2);
    room.sendYjsUpdate(room.connect(), "\0\1\1\1\4\1".getBytes(ISO_8859_1));
    assertThat(room.call(Essay::unsavedEdits)).as("a real deletion is an edit").isEqualTo(3);
    assertThatThrownBy(() -> room.sendYjsUpdate(viewer, deletionOfLetters))
        .hasMessage("a viewer may only read");
  }

  public static class Sealed extends YjsRoom {
    @Override
    protected void onClientCall(ClientCall call) {
      if (!call.isReadOnly() && textOf(document()).contains("seal")) {
        throw new Rejected("it is sealed");
      }
    }
  }

  @Test
  void onClientCallReadsTheDocument_itDoesNotHaveTheEditYet() {
    var room = tenure.object(Sealed.class, "x");

    room.sendYjsUpdate(room.connect(), typing(1, "seal"));

    assertThatThrownBy(() -> room.sendYjsUpdate(room.connect(), typing(2, "late")))
        .hasMessage("it is sealed");
    assertThat(textOf(room.yjsDocument())).contains("seal").doesNotContain("late");
  }

  @Test
  void editorsAndTheRoomEdit_allIsSaved_andTheHookHearsOnlyTheEditors() {
    var page = tenure.callAs("ann", Map.of()).object(Page.class, "x");
    page.sendYjsUpdate(page.connect(), typing(1, "first"));
    page.call(Page::paste, typing(2, "second"));
    page.crashOwner();

    assertThat(page.call(Page::bytes)).contains("first", "second");
    assertThat(textOf(page.yjsDocument())).contains("first", "second");
    assertThat(page.call(Page::editors)).containsExactly("ann");
    assertThatThrownBy(() -> page.call("onEdit", Map.of())).hasMessageContaining("no method");
  }

  @Test
  void theHookRefusesAnEdit_itIsNotSaved_andItsSocketIsClosed() {
    var page = tenure.object(Page.class, "x");
    String socket = page.connect();

    assertThatThrownBy(() -> page.sendYjsUpdate(socket, typing(1, "rude")))
        .isInstanceOf(Rejected.class);

    assertThat(page.isOpen(socket)).isFalse();
    assertThat(page.call(Page::bytes)).doesNotContain("rude");
    assertThat(page.events(byte[].class)).isEmpty();
  }

  @Test
  void theRoomsOwnEditIsMalformedOrInARead_theTurnFailsWhateverItCatches() {
    var page = tenure.object(Page.class, "x");

    assertThatThrownBy(() -> page.call(Page::paste, new byte[] {9, 9}))
        .isInstanceOf(Rejected.class);
    assertThatThrownBy(() -> page.call(Page::pasteInARead, typing(1, "x")))
        .hasMessageContaining("may not write");
    assertThat(page.call(Page::editors)).isEmpty();
  }

  @Test
  void theRoomDeletesItself_noEditorBringsTheContentBack() {
    var page = tenure.object(Page.class, "x");
    page.sendYjsUpdate(page.connect(), typing(1, "secret"));

    page.call(Page::erase);

    assertThatThrownBy(() -> page.sendYjsUpdate(page.connect(), typing(1, "secret")))
        .hasMessageContaining("was deleted");
    page.sendYjsUpdate(page.connect(), typing(2, "fresh"));
    assertThat(page.call(Page::bytes)).contains("fresh").doesNotContain("secret");
  }

  @Test
  void anEditorDeletesText_theRoomErasesItOnceItIsQuiet() {
    var page = tenure.object(Page.class, "x");
    String socket = page.connect();
    page.sendYjsUpdate(socket, typing(1, "secret"));
    page.sendYjsUpdate(socket, typing(2, "public"));

    page.sendYjsUpdate(socket, "\0\1\1\1\0\6".getBytes(ISO_8859_1));
    tenure.advance(Duration.ofSeconds(4));
    assertThat(page.call(Page::bytes)).contains("secret");
    tenure.advance(Duration.ofSeconds(2));

    assertThat(page.call(Page::bytes)).contains("public").doesNotContain("secret");
  }

  @Test
  void theRoomOrItsEffectEmits_thatIsRefused() {
    var page = tenure.object(Page.class, "x");

    assertThatThrownBy(() -> page.call(Page::shout, false)).hasMessageContaining("may not emit");
    page.call(Page::shout, true);
    assertThatThrownBy(tenure::settle).hasMessageContaining("may not emit");
    assertThat(page.events(String.class)).isEmpty();
  }

  /** The update in which a client first writes a short text into the shared text "t". */
  private static byte[] typing(int client, String text) {
    return ("\1\1" + (char) client + "\0\4\1\1t" + (char) text.length() + text + "\0")
        .getBytes(ISO_8859_1);
  }

  private static String textOf(byte[] update) {
    return new String(update, ISO_8859_1);
  }
}
