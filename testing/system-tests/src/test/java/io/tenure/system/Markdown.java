package io.tenure.system;

import io.tenure.testkit.Program;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the examples in a page of the documentation, so that tests can run them. */
public final class Markdown {
  /** A fenced block, and the prose between it and the block before. */
  public record Block(String prose, String language, String text) {}

  private static final Pattern BLOCK = Pattern.compile("(?ms)(.*?)^```(\\w*)\\n(.*?)^```$");
  private static final Pattern DEFAULT_EDGE =
      Pattern.compile("(?:localhost|127\\.0\\.0\\.1):74(0\\d)");

  private Markdown() {}

  /** The page's blocks, as they would read if {@code dev} had been given this port. */
  public static List<Block> blocksOf(String page, int firstPort) {
    String text;
    try {
      text = Files.readString(Program.repository().resolve(page));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    text =
        DEFAULT_EDGE
            .matcher(text)
            .replaceAll(edge -> "127.0.0.1:" + (firstPort + Integer.parseInt(edge.group(1))));
    var blocks = new ArrayList<Block>();
    for (Matcher block = BLOCK.matcher(text); block.lookingAt(); ) {
      blocks.add(new Block(block.group(1), block.group(2), block.group(3)));
      block.region(block.end(), text.length());
    }
    return blocks;
  }

  /** The text of the page's first block in this language. */
  public static String firstBlock(String page, String language, int firstPort) {
    return blocksOf(page, firstPort).stream()
        .filter(block -> block.language.equals(language))
        .findFirst()
        .orElseThrow()
        .text;
  }
}
