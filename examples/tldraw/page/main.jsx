import { useSync } from "@tldraw/sync";
import { createRoot } from "react-dom/client";
import { Tldraw } from "tldraw";
import "tldraw/tldraw.css";
import { uploadsAt } from "./uploads.js";

const query = new URLSearchParams(location.search);
const edge = query.get("edge") ?? "http://127.0.0.1:7400";
const uri = `${edge}/v1/raw/drawing/${encodeURIComponent(query.get("room") ?? "lobby")}`;
const assets = uploadsAt(edge);

function Drawing() {
  const store = useSync({ uri, assets });
  return <Tldraw store={store} onMount={(editor) => void (window.editor = editor)} />;
}

createRoot(document.getElementById("root")).render(<Drawing />);
