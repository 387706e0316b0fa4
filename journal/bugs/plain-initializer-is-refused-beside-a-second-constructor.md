# A plain initializer was refused beside a second constructor

The tester of added members and stored types found this, before any release had it. A bean with two constructors gained a field with an initializer, and every stored value was refused.

| Cause | Fix |
|---|---|
| An array, arithmetic or joined text is no `Expression`, so every constructor ran. One threw for want of its argument, or each drew another random id | If all constructors make the member by the same instructions, and from no argument, the first that can run answers |
| A deep copy constructor was not taken for one, and ran with null | A member counts as copied if only constructors, getters, `clone` or `copy` stand between it and the original's |
| A static `check(this)` might have changed anything | A static method that is handed the new object is read, like the class's own methods |

We did not teach `Expression` each further instruction, since that would end as an interpreter of bytecode.

The cost is that a constructor which only wraps the original's member, as in `new Node(other.node)`, is taken for a copy. A constructor that hands `this` to another object's method, and whose arguments are lost, still has the value refused.

The test is `AddedFieldsTest`. The script of this name is in `checks/defects/members`.
