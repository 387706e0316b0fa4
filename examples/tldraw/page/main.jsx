import { useSync } from "@tldraw/sync";
import { createRoot } from "react-dom/client";
import { inlineBase64AssetStore, Tldraw } from "tldraw";
import "tldraw/tldraw.css";

const query = new URLSearchParams(location.search);
const edge = query.get("edge") ?? "http://127.0.0.1:7400";
const uri = `${edge}/v1/raw/drawing/${encodeURIComponent(query.get("room") ?? "lobby")}`;

function Drawing() {
  const store = useSync({ uri, assets: inlineBase64AssetStore });
  return <Tldraw store={store} onMount={(editor) => void (window.editor = editor)} />;
}

createRoot(document.getElementById("root")).render(<Drawing />);
