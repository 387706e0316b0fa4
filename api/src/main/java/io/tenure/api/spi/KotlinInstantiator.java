package io.tenure.api.spi;

import java.lang.reflect.InvocationTargetException;
import java.util.BitSet;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.deser.SettableBeanProperty;
import tools.jackson.databind.deser.ValueInstantiator;
import tools.jackson.databind.deser.bean.PropertyValueBuffer;
import tools.jackson.databind.introspect.AnnotatedWithParams;
import tools.jackson.databind.util.ClassUtil;

/** Makes a value by its primary constructor, so that a member that is absent takes its default. */
final class KotlinInstantiator extends ValueInstantiator.Delegating {
  private static final long serialVersionUID = 1;

  private final transient KotlinParameters parameters;

  private KotlinInstantiator(ValueInstantiator standard, KotlinParameters parameters) {
    super(standard);
    this.parameters = parameters;
  }

  /** Returns {@code standard} unless that would call a primary constructor of Kotlin's. */
  static ValueInstantiator inPlaceOf(ValueInstantiator standard) {
    AnnotatedWithParams creator = standard.getWithArgsCreator();
    return KotlinClasses.primaryConstructorOf(standard.getValueClass())
        .filter(primary -> creator != null && primary.function().equals(creator.getMember()))
        .<ValueInstantiator>map(primary -> new KotlinInstantiator(standard, primary))
        .orElse(standard);
  }

  @Override
  public ValueInstantiator createContextual(
      DeserializationContext context, BeanDescription.Supplier bean) {
    return new KotlinInstantiator(delegate().createContextual(context, bean), parameters);
  }

  @Override
  public Object createFromObjectWith(
      DeserializationContext context, SettableBeanProperty[] members, PropertyValueBuffer given) {
    var absent = new BitSet();
    for (int i = 0; i < members.length; i++) {
      if (!given.hasParameter(members[i]) && parameters.hasDefault(i)) {
        absent.set(i);
        given.assignParameter(members[i], null);
      }
    }
    Object[] arguments = given.getParameters(context, members);
    for (int i = 0; i < members.length; i++) {
      if (arguments[i] == null
          && !absent.get(i)
          && (parameters.refusesNull(i) || members[i].getType().isPrimitive())) {
        throw new RefusedMember(context, getValueClass(), members[i].getName(), "may not be null");
      } else if (parameters.refusesAnElementOf(i, arguments[i])) {
        throw new RefusedMember(
            context, getValueClass(), members[i].getName(), "may not contain null");
      }
    }
    try {
      return parameters.call(null, arguments, absent);
    } catch (InvocationTargetException e) {
      ClassUtil.throwIfError(e.getCause());
      return context.handleInstantiationProblem(getValueClass(), arguments, e.getCause());
    }
  }
}
