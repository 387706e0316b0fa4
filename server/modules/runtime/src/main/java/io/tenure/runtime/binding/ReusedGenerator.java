package io.tenure.runtime.binding;

import com.google.protobuf.ByteString;
import io.tenure.api.spi.JsonMapping;
import io.tenure.api.spi.ReusableContext;
import java.lang.ref.WeakReference;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.SerializableString;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.TreeNode;
import tools.jackson.core.tree.ArrayTreeNode;
import tools.jackson.core.tree.ObjectTreeNode;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.ser.SerializationContextExt;

/**
 * A generator that its thread keeps for the next value, since making one costs more than writing a
 * small result. To Jackson the values are a series with nothing between them. Between them it holds
 * Jackson's context only weakly, so nothing of a jar is kept.
 */
final class ReusedGenerator extends ObjectWriteContext.Base {
  private static final ThreadLocal<ReusedGenerator> OF_THREAD = new ThreadLocal<>();

  private final JsonOutput output = new JsonOutput();
  private final JsonGenerator generator;
  private final int features;

  /** Null between values. */
  private SerializationContextExt context;

  private WeakReference<SerializationContextExt> latestContext = new WeakReference<>(null);

  private ReusedGenerator() {
    SerializationContextExt first = takeContext();
    generator = first.tokenStreamFactory().createGenerator(this, output);
    features = generator.streamWriteFeatures();
  }

  static ByteString write(ObjectWriter.Prefetch type, Object value, String what, int limitBytes) {

    ReusedGenerator own = OF_THREAD.get();
    // A getter may emit an event while its value is written.
    if (own == null || own.context != null) {
      own = new ReusedGenerator();
      OF_THREAD.set(own);
    }
    SerializationContextExt context = own.takeContext();
    own.output.limit(what, limitBytes);
    boolean isKept = false;
    try {
      type.serialize(own.generator, value, context);
      isKept = own.finish();
      return own.output.take();
    } finally {
      if (isKept) {
        own.context = null;
      } else {
        OF_THREAD.remove();
      }
    }
  }

  private SerializationContextExt takeContext() {
    context = latestContext.get();
    if (!(context instanceof ReusableContext used && used.isAsNew())) {
      context = JsonMapping.VALUES._serializationContext();
      latestContext = new WeakReference<>(context);
    }
    return context;
  }

  /** Returns false if a user's serializer has left the generator other than it found it. */
  private boolean finish() {
    if (generator.isClosed()
        || !generator.streamWriteContext().inRoot()
        || generator.streamWriteFeatures() != features
        || generator.getCharacterEscapes() != null
        || generator.getHighestNonEscapedChar() != 0) {
      generator.close();
      return false;
    }
    generator.assignCurrentValue(null);
    output.expectLastPiece();
    generator.flush();
    return true;
  }

  @Override
  public SerializableString getRootValueSeparator(SerializableString standard) {
    return null;
  }

  @Override
  public int getStreamWriteFeatures(int defaults) {
    return context.getStreamWriteFeatures(defaults);
  }

  @Override
  public int getFormatWriteFeatures(int defaults) {
    return context.getFormatWriteFeatures(defaults);
  }

  @Override
  public TokenStreamFactory tokenStreamFactory() {
    return context.tokenStreamFactory();
  }

  @Override
  public ObjectTreeNode createObjectNode() {
    return context.createObjectNode();
  }

  @Override
  public ArrayTreeNode createArrayNode() {
    return context.createArrayNode();
  }

  @Override
  public void writeValue(JsonGenerator out, Object value) {
    context.writeValue(out, value);
  }

  @Override
  public void writeTree(JsonGenerator out, TreeNode tree) {
    context.writeTree(out, tree);
  }
}
