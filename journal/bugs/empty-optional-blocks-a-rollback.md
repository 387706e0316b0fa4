# An empty Optional blocked a rollback

The tester of added members and stored types found this, before any release had it. A bean with a deep copy constructor gained an empty `Optional`, and the older jar could replace no value that the newer one had written.

A member is marked as unset only if the constructors agree on its default, and the copy constructor wrongly had a say. [The fix to that](plain-initializer-is-refused-beside-a-second-constructor.md) mends this too.

The test is `AddedFieldsTest`. The script of this name is in `checks/defects/members`.
