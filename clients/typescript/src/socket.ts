import { sleep } from "./backoff.js";
import type { Patience } from "./patience.js";

/** Browsers cannot send the protocol's own pings. */
export const PING = '{"t":"ping"}';

/**
 * Resolves when the socket has closed, has stopped answering pings, or is no longer wanted. In the
 * first case it gives the close code. `onFrame` returns whether the socket is still wanted.
 */
export function listen(
  socket: WebSocket,
  heartbeatMs: number,
  patience: Patience,
  signal: AbortSignal,
  onFrame: (message: string | ArrayBuffer) => boolean,
): Promise<number | undefined> {
  return new Promise((resolve) => {
    // The heartbeat counts its own ticks and not the time, so that a page which was suspended
    // does not blame the edge for the silence.
    let silentTicks = 0;
    let hasHeard = false;
    const heartbeat = setInterval(() => {
      silentTicks++;
      if (silentTicks > patience.silentTicks(hasHeard)) {
        if (hasHeard) {
          patience.ranOut();
        }
        end();
      } else if (socket.readyState === socket.OPEN && silentTicks === 2) {
        socket.send(PING);
      }
    }, heartbeatMs);
    const end = (event?: Event) => {
      clearInterval(heartbeat);
      signal.removeEventListener("abort", end);
      socket.onmessage = socket.onclose = null;
      socket.onerror = () => {};
      hangUp(socket);
      resolve((event as CloseEvent | undefined)?.code);
    };
    socket.binaryType = "arraybuffer";
    socket.onmessage = (message) => {
      silentTicks = 0;
      hasHeard = true;
      if (!onFrame(message.data)) {
        end();
      }
    };
    // The WebSocket of some versions of Node reports no close after an upgrade has failed.
    socket.onerror = end;
    socket.onclose = end;
    signal.addEventListener("abort", end);
  });
}

/** Says whether the socket opens in time, and then closes it. */
export async function opens(
  socket: WebSocket,
  timeoutMs: number,
  signal: AbortSignal,
): Promise<boolean> {
  const settled = new AbortController();
  const settle = () => settled.abort();
  let hasOpened = false;
  socket.onopen = () => {
    hasOpened = true;
    settle();
  };
  socket.onerror = socket.onclose = settle;
  signal.addEventListener("abort", settle);
  await sleep(timeoutMs, settled.signal);
  signal.removeEventListener("abort", settle);
  hangUp(socket);
  return hasOpened;
}

/** A polite close waits for the peer, which may be frozen. Node's ws can skip that. */
function hangUp(socket: WebSocket): void {
  const abruptly = (socket as { terminate?(): void }).terminate;
  (abruptly ?? socket.close).call(socket);
}
