# Added members are made from the wrong inputs

The tester of the fixes to values found these. They are still open, and no fix has been tried.

A member that a stored value lacks is taken from an instance that a constructor makes anew. The next write saves it.

| How it shows | Cause |
|---|---|
| A stored quantity of 5 gets a total of 100 instead of 500 | The full constructor has gained a parameter, so a shorter one fits best. Nothing compares the remade quantity with the stored one |
| `limit = 100` is read as 0 | A copy constructor wins in `byFitness` |
| A Kotlin parameter gains `val`, and a guest is read as `admin` | It is taken for new and gets its default, though a stored member rests on it |
| `url = "/d/" + id` has a freshly drawn id | Only parameters are followed, and not stored fields |
| A class with a builder is refused once it gains a field | Its constructor gets a null builder, and throws |

The first four have one cause in common: the remade instance may differ from the stored one. An untried rule is to refuse the value unless every stored member that shares an input with the added one comes out as stored.

`AddedFieldsTest` has the expected failures for Java.
