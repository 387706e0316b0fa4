package io.tenure.api.spi;

import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.BeanDeserializerBuilder;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.bean.BeanDeserializer;
import tools.jackson.databind.deser.std.DelegatingDeserializer;

/** Lets the application's classes be read from their own JSON, without annotations. */
final class UserClassReaders extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;

  @Override
  public BeanDeserializerBuilder updateBuilder(
      DeserializationConfig config,
      BeanDescription.Supplier bean,
      BeanDeserializerBuilder builder) {
    builder.setValueInstantiator(KotlinInstantiator.inPlaceOf(builder.getValueInstantiator()));
    if (Throwable.class.isAssignableFrom(bean.getBeanClass())) {
      // An exception has a reader of its own, which needs to see such members as its message.
      ComputedMembers.writtenBy(bean.getType()).findProperties().stream()
          .filter(member -> member.hasGetter() && !builder.hasProperty(member.getFullName()))
          .forEach(member -> builder.addIgnorable(member.getName()));
    }
    return builder;
  }

  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription.Supplier bean, ValueDeserializer<?> standard) {
    ValueDeserializer<?> reader = ComputedMembersReader.around(standard, config, bean);
    if (config.getAttributes().getAttribute(SavedJson.class) != null
        || config.getAttributes().getAttribute(ComputedMembersReader.class) != null) {
      reader = AbsentMemberReader.around(reader, bean.getType());
    }
    boolean hasMembers =
        standard instanceof BeanDeserializer || standard instanceof VariantNameCheck;
    return hasMembers && Singletons.of(bean.getBeanClass()).mayExist()
        ? new SingletonReader(reader)
        : reader;
  }

  private static final class SingletonReader extends DelegatingDeserializer {
    SingletonReader(ValueDeserializer<?> standard) {
      super(standard);
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> standard) {
      return new SingletonReader(standard);
    }

    @Override
    public Object deserialize(JsonParser in, DeserializationContext context) {
      Object copy = super.deserialize(in, context);
      if (copy == null) {
        return null;
      }
      Singletons singletons = Singletons.of(copy.getClass());
      Object value = singletons.recognise(copy);
      return singletons.isSecondInstance(value) && !SavedJson.isReadBy(context)
          ? context.reportInputMismatch(this, "it differs from the only instance of its class")
          : value;
    }
  }
}
