import com.caoccao.javet.interop.V8Host;
import com.caoccao.javet.interop.V8Runtime;
import com.caoccao.javet.interop.options.V8RuntimeOptions;
import com.caoccao.javet.values.reference.V8ValueFunction;

/** Runs a counter, or one hostile script, in a V8 inside this JVM. It has a worker's heap limit. */
void main(String[] script) throws Exception {
  V8RuntimeOptions.V8_FLAGS.setMaxOldSpaceSize(512);
  V8Runtime v8 = V8Host.getV8Instance().createV8Runtime();
  if (script.length == 0) {
    V8ValueFunction add =
        v8.getExecutor("(args, cell) => JSON.stringify(JSON.parse(cell) + JSON.parse(args).by)")
            .execute();
    String total = "0";
    for (int round = 0; round < 3; round++) {
      long start = System.nanoTime();
      for (int i = 0; i < 100_000; i++) {
        total = add.callString(null, "{\"by\":1}", total);
      }
      IO.println("counter: %.1f us".formatted((System.nanoTime() - start) / 1e8));
    }
    return;
  }
  v8.setNearHeapLimitCallback(
      (limit, _) -> {
        v8.terminateExecution();
        return limit + (1L << 30);
      });
  CompletableFuture.delayedExecutor(5, TimeUnit.SECONDS).execute(v8::terminateExecution);
  long start = System.nanoTime();
  try {
    IO.print("returned " + v8.getExecutor(script[0]).executeObject());
  } catch (Exception e) {
    IO.print(e.getClass().getSimpleName());
  }
  String peak = Files.readString(Path.of("/proc/self/status")).replaceAll("(?s).*VmHWM:\\s*(\\d+).*", "$1");
  IO.println(" after %.1f s, at %d MB".formatted((System.nanoTime() - start) / 1e9, Long.parseLong(peak) >> 10));
  System.exit(0);
}
