// Run the scripts from the product's root.
module.exports = { ...require(`${process.cwd()}/checks/defects/lib`), ...require(`${process.cwd()}/checks/defects/operator/lib`) };
