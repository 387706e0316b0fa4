# A default that is set by reflection was read as zero

The tester of added members and stored types found this, before any release had it. A constructor set its defaults with `Field.setInt`, and an added field was 0. `FlowReader` assumed that no class of the JDK assigns to the new object.

Reflection, method handles and field updaters now count as unknown code, so the constructor runs. The value is refused if that run cannot be trusted.

The test is `AddedFieldsTest`. The script of this name is in `checks/defects/members`.
