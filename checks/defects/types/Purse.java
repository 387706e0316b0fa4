import com.fasterxml.jackson.annotation.*;
import io.tenure.api.*;
import java.util.*;

/** Takes variants that are told apart by Jackson's own annotation. */
public final class Purse extends DurableObject {
  /** Older callers name no kind, and mean a deposit. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind", defaultImpl = Deposit.class)
  @JsonSubTypes({@JsonSubTypes.Type(value = Deposit.class, name = "deposit"), @JsonSubTypes.Type(value = Withdrawal.class, name = "withdrawal")})
  public sealed interface Change {}

  public record Deposit(long cents) implements Change {}

  public record Withdrawal(long cents) implements Change {}

  /** This one has no default. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
  @JsonSubTypes({@JsonSubTypes.Type(value = Credit.class, name = "credit"), @JsonSubTypes.Type(value = Debit.class, name = "debit")})
  public sealed interface Entry {}

  public record Credit(long cents) implements Entry {}

  public record Debit(long cents) implements Entry {}

  /** Members whose declared types have the annotation. */
  public record Wrapped(Change change, Entry entry) {}

  public record Entries(List<Entry> entries) {}

  public static class Page<T> {
    public List<T> items;
  }

  private final Cell<List<String>> heard = cell("heard", new TypeOf<List<String>>() {}, List.of());

  public void change(Change change) { note(String.valueOf(change)); }

  public void wrapped(Wrapped value) { note(String.valueOf(value.change())); }

  private void note(String text) {
    var all = new ArrayList<>(heard.get());
    all.add(text);
    heard.set(all);
  }

  @ReadOnly
  public List<String> heard() { return heard.get(); }

  public void sendWithdrawal(String to, boolean wrap) {
    if (wrap) object(Purse.class, to).send(Purse::wrapped, new Wrapped(new Withdrawal(5), null));
    else object(Purse.class, to).send(Purse::change, new Withdrawal(5));
  }

  public void callWithdrawal(String to, boolean wrap) {
    if (wrap) object(Purse.class, to).call(Purse::wrapped, new Wrapped(new Withdrawal(5), null));
    else object(Purse.class, to).call(Purse::change, new Withdrawal(5));
  }

  public void emitList(boolean wrap) {
    List<Entry> entries = List.of(new Debit(5));
    emit(wrap ? new Entries(entries) : entries);
  }

  public void emitMap(boolean wrap) { emit(wrap ? new Wrapped(null, new Debit(5)) : Map.of("entry", new Debit(5))); }

  @ReadOnly
  public Page<Entry> page() {
    var page = new Page<Entry>();
    page.items = List.of(new Debit(5));
    return page;
  }

  @ReadOnly
  public List<Entry> list() { return List.of(new Debit(5)); }
}
