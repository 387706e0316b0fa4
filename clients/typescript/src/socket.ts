import type { Patience } from "./patience.js";

/** Browsers cannot send the protocol's own pings. */
export const PING = '{"t":"ping"}';

/** The platform's WebSocket. Node has had one only since version 22. */
export async function webSocketClass(): Promise<typeof WebSocket> {
  return globalThis.WebSocket ?? ((await import("ws")).default as unknown as typeof WebSocket);
}

/**
 * Resolves when the socket has closed, has stopped answering pings, or is no longer wanted. In the
 * first case it gives the close code. `onFrame` returns whether the socket is still wanted.
 */
export function listen(
  socket: WebSocket,
  heartbeatMs: number,
  patience: Patience,
  signal: AbortSignal,
  onFrame: (text: string) => boolean,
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
      // A polite close waits for the peer, which may be frozen. Node's ws can skip that.
      const abruptly = (socket as { terminate?(): void }).terminate;
      (abruptly ?? socket.close).call(socket);
      resolve((event as CloseEvent | undefined)?.code);
    };
    socket.onmessage = (message) => {
      silentTicks = 0;
      hasHeard = true;
      if (!onFrame(message.data)) {
        end();
      }
    };
    socket.onerror = () => {}; // A close follows every error.
    socket.onclose = end;
    signal.addEventListener("abort", end);
  });
}
