package io.tenure.runtime.script;

import com.google.protobuf.ByteString;
import io.tenure.api.Failure;
import io.tenure.api.spi.JsonMapping;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.RawSocketUse;
import io.tenure.runtime.binding.ArgumentMismatch;
import io.tenure.runtime.binding.ArgumentText;
import io.tenure.runtime.binding.ExactQuery;
import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.runtime.outgoing.Outgoing;
import io.tenure.runtime.outgoing.Report;
import java.util.Base64;
import java.util.Objects;
import tools.jackson.databind.node.ObjectNode;

/** Passes a call's arguments to a worker, which checks them against the method's declared type. */
final class ScriptArguments {
  private ScriptArguments() {}

  /** Adds two fields: how the JSON is to be read and the JSON, or a raw socket and its message. */
  static Frame.Builder addTo(Frame.Builder frame, ScriptType.Method method, Arguments given) {
    Arguments arguments = ExactQuery.asJson(given);
    if (arguments.reading().isRaw()) {
      frame.add(RawSocketUse.socketOf(arguments));
      return method.key().equals(ObjectType.TEXT_HOOK)
          ? frame.add(arguments.json())
          : frame.add(Base64.getEncoder().encodeToString(arguments.json().toByteArray()));
    } else if (method.isHandler()) {
      return frame.add("strict").add(ScriptWeb.requestIn(arguments.json()));
    } else if (arguments.report() != null) {
      return frame.add("strict").add(jsonOf(arguments.report()));
    }
    ByteString json = ArgumentText.withoutByteOrderMark(arguments.json());
    if (!json.isValidUtf8()) {
      throw ArgumentText.refusalOf(json, "the arguments are not UTF-8");
    }
    return frame.add(readingOf(arguments)).add(json);
  }

  /** For a query, it is the list of the names that the client means as strings. */
  private static String readingOf(Arguments arguments) {
    if (arguments.fromQuery()) {
      return JsonMapping.VALUES.writeValueAsString(arguments.strings());
    }
    return switch (arguments.reading()) {
      case STRICT, AS_WRITTEN, RAW, RAW_FROM_READER -> "strict";
      case AS_STORED, AS_STORED_OR_LATER -> "stored";
    };
  }

  /** The JSON that the object once produced is passed as strings, and so is not parsed here. */
  private static String jsonOf(Report report) {
    ObjectNode json = JsonMapping.VALUES.createObjectNode();
    json.put("input", report.item().json().toStringUtf8());
    switch (report.item()) {
      case Outgoing.Message message ->
          json.put("receiver", message.receiver()).put("name", message.method());
      case Outgoing.Effect effect -> json.put("key", effect.key()).put("name", effect.className());
    }
    if (report.answer() instanceof CallAnswer.Returned(var value)) {
      json.put("value", value.toStringUtf8());
    } else {
      Failure failure = report.answer().failure();
      json.putObject("failure")
          .put("code", failure.code())
          .put("detail", failure.detail())
          .put("data", Objects.toString(failure.data()));
    }
    return json.toString();
  }

  /** Reads a worker's refusal of the arguments. */
  static ArgumentMismatch mismatchIn(Frame refusal, Arguments arguments) {
    String detail = refusal.text();
    boolean isNoJsonObject = refusal.flag();
    return isNoJsonObject
        ? ArgumentText.refusalOf(arguments.json(), detail)
        : new ArgumentMismatch(detail);
  }
}
