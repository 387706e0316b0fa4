// Happens: an added initializer reads a stored field that is no parameter. It sees what the constructor has just made, here another UUID, and that is saved. --kotlin shows the same.
// Should: it is made of the stored id, or refused. (With --control the id is a parameter.)
const { added, control } = require('./lib');
added(process.argv.includes('--kotlin')
  ? { kotlin: true, make: 'T("a")', text: '"url fits id: «${v.url.endsWith(v.id)}»"', type: control
    ? 'class T(val title: String, val id: String = java.util.UUID.randomUUID().toString()) { «val url = "/d/$id"» }'
    : 'class T(val title: String) { val id = java.util.UUID.randomUUID().toString(); «val url = "/d/$id"» }' }
  : { make: `new T("a"${control ? ', UUID.randomUUID().toString()' : ''})`, text: '"url fits id: "« + v.url.endsWith(v.id)»', type: `class T { final String title, id; «final String url;»
    T(String title${control ? ', String id' : ''}) { this.title = title; this.id = ${control ? 'id' : 'UUID.randomUUID().toString()'}; «url = "/d/" + this.id;» } }` });
