package io.tenure.bench.drive;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tenure.bench.workload.Request.Target;
import io.tenure.bench.workload.Type;
import java.time.InstantSource;
import java.util.UUID;
import java.util.random.RandomGenerator;

/** Writes calls straight into buffers. Nothing that a workload sends needs escaping. */
final class Encoder {
  private final Plan plan;
  private final InstantSource wallClock;
  private final RandomGenerator random;
  private final ByteBuf body = Unpooled.buffer();
  private ByteBuf out = body;

  Encoder(Plan plan, InstantSource wallClock, RandomGenerator random) {
    this.plan = plan;
    this.wallClock = wallClock;
    this.random = random;
  }

  /** Gives a write the key that all its attempts carry: a UUID of version 7, or else 4. */
  void drawKey(Call call) {
    call.keyHigh =
        plan.workload().opaqueKeys()
            ? (random.nextLong() & ~0xF000L) | 0x4000
            : (wallClock.millis() << 16) | 0x7000 | random.nextInt(0x1000);
    call.keyLow = (random.nextLong() >>> 2) | Long.MIN_VALUE;
  }

  ByteBuf httpRequest(Call call, String host, ByteBuf request) {
    boolean write = call.request.write();
    int object = call.request.object();
    if (write) {
      into(body.clear()).arguments(call);
    }
    into(request).text(write ? "POST" : "GET").text(" /v1/objects/").text(call.type.path());
    text("/").text(plan.population().prefix()).number(object);
    text("/").text(call.type.method(write));
    if (!write && call.type == Type.CHAT) {
      text("?limit=").number(plan.workload().content().historyLimit());
    }
    text(" HTTP/1.1\r\nHost: ").text(host).text(Credentials.current().headerLine());
    if (call.request.target() == Target.NEW) {
      text("\r\nTenure-Home: ").text(plan.geography().name(plan.population().home(object)));
    }
    if (write) {
      text("\r\nIdempotency-Key: ").key(call).text("\r\nContent-Type: application/json");
      text("\r\nContent-Length: ").number(body.readableBytes()).text("\r\n\r\n");
      return request.writeBytes(body);
    }
    text("\r\n\r\n");
    return request;
  }

  ByteBuf socketFrame(Call call, int id, ByteBuf frame) {
    into(frame).text("{\"t\":\"call\",\"id\":").number(id);
    text(",\"method\":\"").text(call.type.method(call.request.write())).text("\",\"args\":");
    if (call.request.write()) {
      arguments(call).text(",\"key\":\"").key(call).text("\"}");
    } else if (call.type == Type.CHAT) {
      text("{\"limit\":").number(plan.workload().content().historyLimit()).text("}}");
    } else {
      text("{}}");
    }
    return frame;
  }

  private Encoder arguments(Call call) {
    return switch (call.type) {
      case COUNTER -> text("{\"by\":1}");
      case CHAT -> text("{\"author\":\"bench\",\"text\":\"").payload(call).text("\"}");
      case BOARD ->
          text("{\"id\":\"")
              .number(call.ordinal % plan.workload().content().boardShapes())
              .text("\",\"shape\":{\"text\":\"")
              .payload(call)
              .text("\"}}");
    };
  }

  private Encoder into(ByteBuf buffer) {
    out = buffer;
    return this;
  }

  private Encoder payload(Call call) {
    plan.payloads().write(call.request.object(), call.ordinal, out);
    return this;
  }

  private Encoder key(Call call) {
    return text(new UUID(call.keyHigh, call.keyLow).toString());
  }

  private Encoder number(int number) {
    return text(Integer.toString(number));
  }

  private Encoder text(String text) {
    ByteBufUtil.writeAscii(out, text);
    return this;
  }
}
